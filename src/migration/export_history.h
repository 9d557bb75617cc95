// A shard's durable record of its most recent exports.
#pragma once

#include <deque>

#include "channel/shard_context.h"

namespace canopy {

class ExportHistory {
 public:
  static constexpr size_t kCapacity = 256;

  explicit ExportHistory(ShardContext& context);

  void add_export(Export migration, ExportState state);
  // Oldest first.
  const std::deque<Export>& get_exports() const { return exports_; }

 private:
  ShardContext& context_;
  std::deque<Export> exports_;
  uint64_t next_sequence_ = 0;
};

}  // namespace canopy
