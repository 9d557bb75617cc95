// Erases the versions and the earlier directory times that no retained snapshot needs.
#pragma once

#include "migration/handoff.h"
#include "transaction/table_sweeper.h"

namespace canopy {

class VersionSweeper {
 public:
  explicit VersionSweeper(ShardContext& context) : context_(context) {}

  // Makes one more pass over both tables begin.
  void request_pass() { is_pass_requested_ = true; }
  // The exporter may not have swept the range yet.
  void record_import(const Handoff& handoff);
  // Returns the time of the next slice.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  enum class Phase : uint8_t { kIdle, kVersions, kDirectoryTimes };

  ShardContext& context_;
  TableSweeper version_sweeper_{context_.store, Table::kVersion};
  TableSweeper time_sweeper_{context_.store, Table::kDirectoryTime};
  Phase phase_ = Phase::kIdle;
  bool is_pass_requested_ = false;
  Nanoseconds next_pass_ns_ = 0;
};

}  // namespace canopy
