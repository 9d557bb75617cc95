// The history of a workload, with footprints derived from its paths.
#pragma once

#include "bench/checker/counter_bounds.h"
#include "bench/checker/path_classes.h"
#include "bench/checker/trace_checker.h"

namespace canopy::checker {

// Holds the setup entries, as sequential calls before all rows, and then the rows. Each class of
// paths has four variables: the entry, and the inode's attributes, link count and entry count.
// The arguments of the constructor must outlive the object.
class TraceHistory : public History {
 public:
  struct CounterRead {
    Variable counter = 0;
    uint64_t value = 0;
    bool is_entry_count = false;
  };

  // Throws TraceError for a malformed value.
  TraceHistory(std::span<const TreeEntry> setup, std::span<const TraceOperation> operations,
               std::span<const HistoryRow> rows, const TraceCheckSettings& settings);

  uint32_t get_size() const override { return calls_.size(); }
  Variable get_variable_count() const override;
  Interval get_interval(uint32_t index) const override { return calls_[index].interval; }
  Footprint get_footprint(uint32_t index) const override;
  const Observation& get_observation(uint32_t index) const override;
  std::string describe_observation(uint32_t index) const override;

  FileSystemState make_initial_state() const;
  std::vector<CounterChange> list_counter_changes() const;
  // The link count or entry count that `index` returned, if that count can change.
  std::optional<CounterRead> find_counter_read(uint32_t index) const;
  // Removes that count from the observation and from its footprint.
  void ignore_counter_read(uint32_t index) { calls_[index].has_exact_count = false; }

 private:
  enum class VariableKind : uint8_t { kEntry, kAttributes, kLinkCount, kEntryCount, kKindCount };

  struct CallSummary {
    Interval interval;
    PathId path = kRootPath;
    PathId destination = kRootPath;  // Equals `path` unless the call is a link or a rename.
    TraceCall call = TraceCall::kStat;
    bool has_succeeded = false;
    bool may_write = false;
    bool has_exact_count = true;

    bool may_read_entry_count() const;  // Of `destination`.
    bool may_create_inode() const;
    bool may_insert_entry() const;  // At `destination`.
    bool may_remove_entry() const;  // At `path`.
  };

  // Facts about the entry class and the inode class of one PathId, over the whole history.
  struct ClassSummary {
    uint32_t insertion_count = 0;
    uint32_t inode_count = 0;
    bool has_directory = false;
    bool has_symlink = false;
    bool has_hard_link = false;
    bool has_entry_count_reader = false;
  };

  TraceOperation get_operation(uint32_t index) const;
  const HistoryRow& get_row(uint32_t index) const;
  void merge_aliases();
  void summarize_classes();
  bool has_indirect_path(uint32_t index) const;
  const ClassSummary& get_inode_summary(PathId path) const;
  Variable get_variable(VariableKind kind, PathId path) const;
  void add_counter_changes(const CallSummary& call, std::vector<CounterChange>& changes) const;

  const std::span<const TreeEntry> setup_;
  const std::span<const TraceOperation> operations_;
  const std::span<const HistoryRow> rows_;
  const uint32_t uid_;
  std::vector<CallSummary> calls_;
  PathClasses paths_;
  std::vector<ClassSummary> class_summaries_;
  mutable Observation observation_;
};

}  // namespace canopy::checker
