#include "namespace/quota/trash_evictor.h"

#include "model/mount_messages.h"
#include "namespace/quota/credit_messages.h"
#include "namespace/quota/eviction_plan.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxPendingCount = 16;  // Of one round.
// The ledger must include a round's purges before the next one reads it.
constexpr Nanoseconds kMinPauseNs = 5 * kSecond;
constexpr int kPausePerDuration = 4;  // Bounds the load of listing a large tree.

QuotaLedger read_ledger(const ShardTransport& transport, QuotaId id) {
  return decode_payload_record<QuotaLedger>(
      transport.context.get_state().find_value(Table::kInode, make_ledger_key(id)).value_or(""));
}

uint64_t compute_excess_bytes(const QuotaLedger& ledger) {
  if (!ledger.has_root() || ledger.counters.has_recounts()) return 0;
  return subtract_saturating(ledger.counters.trash_byte_count.clamp_to_uint64(),
                             ledger.quota.trash_byte_limit);
}

}  // namespace

class TrashEvictor::Round {
 public:
  Round(ShardTransport& transport, ShardClient& client, QuotaId id, const QuotaLedger& ledger)
      : transport_(transport),
        client_(client),
        id_(id),
        start_ns_(transport.context.clock.get_monotonic_ns()),
        plan_(std::in_place, id, ledger.quota.trash_byte_limit, compute_excess_bytes(ledger),
              std::max(transport.context.clock.get_wall_ns(), transport.clocks.get_hybrid_time())),
        pages_{{encode_handle(ledger.root)}} {
    submit_requests();
  }

  // Then it has no pending request.
  bool is_pause_over() const {
    return transport_.context.clock.get_monotonic_ns() >= pause_end_ns_;
  }

 private:
  void submit_requests() {
    if (pending_count_ == 0 && pages_.empty() && unread_entries_.empty() && plan_) {
      purges_ = plan_->select_removals(compute_excess_bytes(read_ledger(transport_, id_)));
      plan_.reset();
    }
    for (; pending_count_ < kMaxPendingCount && !unread_entries_.empty();
         unread_entries_.pop_back())
      fetch_charge(unread_entries_.back());
    for (; pending_count_ < kMaxPendingCount && !pages_.empty(); pages_.pop_back())
      list_page(pages_.back());
    for (; pending_count_ < kMaxPendingCount && !purges_.empty(); purges_.pop_back()) {
      submit_call(purges_.back().key, purges_.back(), [this](const Response&) {
        mark_trace_point("trash.evicted_for_quota");
        ++transport_.context.counters.trash_eviction_count;
      });
    }
    if (pending_count_ > 0) return;
    const Nanoseconds now_ns = transport_.context.clock.get_monotonic_ns();
    pause_end_ns_ = now_ns + std::max(kMinPauseNs, kPausePerDuration * (now_ns - start_ns_));
    purges_.shrink_to_fit();
  }

  void list_page(ListTrash call) {
    call.quota_id = id_;
    const std::string key = call.cursor.empty()
                                ? decode_handle(call.directory).value_or(InodeAddress{}).key
                                : call.cursor;
    submit_call(key, call, [this, directory = call.directory](const Response& response) {
      auto page = decode<TrashPage>(response.value);
      if (!page.next_cursor.empty()) pages_.push_back({directory, "", std::move(page.next_cursor)});
      for (ListedChild& child : page.children) pages_.push_back({std::move(child.handle)});
      for (ListedTrashEntry& listed : page.entries) {
        const TrashEntry& entry = listed.entry;
        if (S_ISDIR(entry.mode)) pages_.push_back({std::move(listed.handle)});
        if (!S_ISREG(entry.mode) || !std::ranges::binary_search(entry.quota_ids, id_)) continue;
        if (listed.charge) {
          plan_->add_removal(listed.key, entry, *listed.charge);
        } else {
          unread_entries_.push_back(std::move(listed));
        }
      }
    });
  }

  void fetch_charge(const ListedTrashEntry& listed) {
    const InodeAddress& address = listed.entry.address;
    submit_call(address.key, GetTrashCharge{address, id_},
                [this, listed](const Response& response) {
                  plan_->add_removal(listed.key, listed.entry, decode<TrashCharge>(response.value));
                });
  }

  // Calls `callback` only for a success.
  void submit_call(std::string_view key, const MountCall& call, ShardClient::Callback callback) {
    ++pending_count_;
    client_.submit_request(key, make_mount_request({}, call),
                           [this, callback = std::move(callback)](const Response& response) {
                             --pending_count_;
                             if (response.error == 0) callback(response);
                             submit_requests();
                           });
  }

  ShardTransport& transport_;
  ShardClient& client_;
  const QuotaId id_;
  const Nanoseconds start_ns_;
  std::optional<EvictionPlan> plan_;              // Until the listing has ended.
  std::vector<ListTrash> pages_;                  // A stack: depth first keeps it small.
  std::vector<ListedTrashEntry> unread_entries_;  // Whose inodes were not in their pages.
  std::vector<CollectTrashEntry> purges_;
  size_t pending_count_ = 0;
  Nanoseconds pause_end_ns_ = kNoDeadline;
};

void TrashEvictor::visit_record(std::string_view key) {
  const std::optional<QuotaId> id = parse_ledger_key(key);
  if (!id) return;
  if (const auto round = rounds_.find(*id); round != rounds_.end()) {
    if (!round->second->is_pause_over()) return;
    rounds_.erase(round);
  }
  const QuotaLedger ledger = read_ledger(transport_, *id);
  if (compute_excess_bytes(ledger) > 0)
    rounds_[*id] = std::make_shared<Round>(transport_, client_, *id, ledger);
}

}  // namespace canopy
