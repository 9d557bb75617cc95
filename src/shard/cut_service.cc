#include "shard/cut_service.h"

#include <fmt/core.h>

#include "runtime/trace_point.h"
#include "shard/restore_service.h"

namespace canopy {
namespace {

constexpr size_t kMaxCutCount = 4;
constexpr uint64_t kDiscardedImagesPerTurn = 4096;

}  // namespace

void CutService::take_cut(uint64_t number, bool holds_replies) {
  highest_number_ = number;
  if (cuts_.size() == kMaxCutCount) return;
  mark_trace_point("cut.taken");
  // After these, every durable transaction and message of this shard is a record.
  dispatcher_.run_all_work();
  transport_.channels.close_batches();

  cuts_.push_back({number, holds_replies, context_.shard_count, compute_expiry(holds_replies),
                   BeforeImages(context_.get_state()),
                   load_restore_state(context_.get_state()).has_partial_namespace()});
  apply_open_cuts();
  context_.store.set_observer([this](const StoreMutation& mutation) {
    for (Cut& cut : cuts_) cut.images.save_records(mutation);
  });
}

void CutService::drop_cut(Cuts::iterator cut, std::string cause) {
  dropped_number_ = cut->number;
  drop_cause_ = std::move(cause);
  dropped_cuts_.splice(dropped_cuts_.end(), cuts_, cut);
  apply_open_cuts();
  if (cuts_.empty()) context_.store.set_observer(nullptr);
}

void CutService::drop_holding_cuts() {
  for (auto next = cuts_.begin(); next != cuts_.end();) {
    if (const auto cut = next++; cut->holds_replies)
      drop_cut(cut, "its primary is overloaded, or has lost its backups");
  }
}

void CutService::apply_open_cuts() {
  const bool holds_replies = std::ranges::any_of(cuts_, &Cut::holds_replies);
  transport_.messenger.set_cut(cuts_.empty() ? 0 : cuts_.back().number, holds_replies);
  transport_.reply_hold.set_reason(ReplyHold::kBackup, holds_replies);
}

Nanoseconds CutService::finish_turn(Nanoseconds now_ns) {
  Nanoseconds deadline_ns = kNoDeadline;
  for (auto next = cuts_.begin(); next != cuts_.end();) {
    const auto cut = next++;
    // The time for which a write was paused counts toward the timeout of its reply.
    if (cut->holds_replies) {
      const Nanoseconds start_ns =
          std::min(write_pauses_.find_first_write_ns(now_ns), transport_.reply_hold.get_start_ns());
      cut->expiry_ns = std::min(cut->expiry_ns, start_ns + settings_.hold_timeout_ns);
    }
    if (cut->images.get_byte_count() > settings_.memory_bytes) {
      drop_cut(cut, fmt::format("more than {} bytes of unread records were modified",
                                settings_.memory_bytes));
    } else if (cut->expiry_ns <= now_ns) {
      mark_trace_point("cut.expired");
      drop_cut(cut, cut->holds_replies
                        ? fmt::format("the shards did not all take their cuts within {} ms; a "
                                      "server is slow, or too far from this host",
                                      settings_.hold_timeout_ns / kMillisecond)
                        : "the cut timed out");
    } else {
      deadline_ns = std::min(deadline_ns, cut->expiry_ns);
    }
  }
  if (dropped_cuts_.empty()) return deadline_ns;
  if (dropped_cuts_.front().images.discard_images(kDiscardedImagesPerTurn)) {
    dropped_cuts_.pop_front();
  }
  return now_ns;
}

AdminReply CutService::execute_request(const OpenCut& request) {
  observe_number(request.number, request.holds_replies);
  return get_status();
}

AdminReply CutService::execute_request(const ReadCut& request) {
  const CutCursor& cursor = request.cursor;
  if (cursor.table_index >= kCutTables.size() || cursor.key.size() > kMaxKeySize ||
      cursor.key >= kKeySpaceEnd) {
    return AdminError{false, "invalid cut cursor"};
  }
  // The cut of a later primary may include messages that were sent after their sender's cut.
  if (request.epoch != context_.epoch) return CutLost{"its primary changed"};
  if (request.number == dropped_number_) return CutLost{drop_cause_};
  const auto cut = find_cut(request.number);
  if (cut == cuts_.end() || cursor < cut->images.get_cursor()) {
    return CutLost{fmt::format("the cut timed out, or {} others are open", kMaxCutCount)};
  }
  if (cut->has_partial_namespace) {
    drop_cut(cut, "a restore was unfinished");
    return AdminError{false, describe_unfinished_restore()};
  }
  if (cut->holds_replies) {
    // The reader does not know of that shard, which may have released its replies too early.
    if (cut->shard_count != context_.shard_count) return CutLost{"a shard was added"};
    cut->holds_replies = false;
    apply_open_cuts();
  }
  cut->expiry_ns = compute_expiry(/*holds_replies=*/false);
  return cut->images.read_page(cursor, settings_.page_record_count);
}

AdminReply CutService::execute_request(const CloseCut& request) {
  if (const auto cut = find_cut(request.number); cut != cuts_.end())
    drop_cut(cut, "another reader closed it");
  return get_status();
}

CutService::Cuts::iterator CutService::find_cut(uint64_t number) {
  return std::find_if(cuts_.begin(), cuts_.end(),
                      [&](const Cut& cut) { return cut.number == number; });
}

Nanoseconds CutService::compute_expiry(bool holds_replies) const {
  return context_.clock.get_monotonic_ns() +
         (holds_replies ? settings_.hold_timeout_ns : settings_.timeout_ns);
}

CutStatus CutService::get_status() const {
  return {context_.epoch,
          highest_number_,
          context_.shard_count,
          transport_.clocks.issue_hybrid_time(),
          transport_.clocks.get_allocated_inode_count(),
          transport_.channels.get_trash_clock_state().value_or(TrashClockState()).delay_ns,
          transport_.clocks.get_retention_bound_seconds()};
}

}  // namespace canopy
