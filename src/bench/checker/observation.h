// Compares what a client observed with the model.
#pragma once

#include "bench/checker/checker.h"
#include "bench/checker/file_system_state.h"

namespace canopy::checker {

// The optional parts of a successful Response.
enum ObservedField : uint8_t {
  kBasicAttributes = 1U << 0,  // inode_number, mode and size.
  kLinkCount = 1U << 1,
  kOtherAttributes = 1U << 2,
  kEntryCount = 1U << 3,  // Without it, a listing may omit entries.
};

enum class ObservationKind : uint8_t {
  kCall,
  // Parts of a listing that each hold at an instant of their own. The request is a kReaddir whose
  // `name` is the entry's.
  kEntryAttributes,  // The entry's inode has the response's `attributes`.
  kAbsentEntry,
};

// A fact that must hold at one instant between the start and the end of `call`.
struct Observation {
  Call call;
  ObservationKind kind = ObservationKind::kCall;
  uint8_t fields = 0;  // ObservedField bits.
  uint64_t entry_count = 0;
};

inline bool has_unknown_outcome(const Call& call) { return call.response.error == kOutcomeUnknown; }
// Whether `call` changed, or may have changed, the file system.
bool may_write(const Call& call);

// Executes `observation`, and binds the inode numbers that it reveals. Returns 0 if the model
// agrees; a call with an unknown outcome agrees if it succeeds. Otherwise the result is a distance
// that shrinks as `state` approaches one that agrees, and the caller must revert `state`.
uint64_t apply_observation(FileSystemState& state, const Observation& observation,
                           InodeId new_inode);

}  // namespace canopy::checker
