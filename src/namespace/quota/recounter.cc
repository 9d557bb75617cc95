#include "namespace/quota/recounter.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Bounds the work that is queued ahead of the clients' requests. Each walk may have one request in
// addition, so that an unavailable tree does not stop the others.
constexpr size_t kMaxOutstandingCount = 32;
constexpr Nanoseconds kRetryDelayNs = 500 * kMillisecond;

std::string get_step_key(const MountCall& step) {
  if (const auto* call = std::get_if<RecountName>(&step)) return call->key;
  if (const auto* call = std::get_if<FinishRecount>(&step)) return call->directory.key;
  if (const auto* call = std::get_if<AdoptOldQuota>(&step)) return call->root.key;
  const auto& call = std::get<RecountEntries>(step);
  return call.range.end.empty() ? call.directory.key : call.range.begin;
}

}  // namespace

void Recounter::start_walk(const InodeAddress& directory) {
  walks_.try_emplace(directory.inode_number, Walk{directory}).first->second.needs_version = true;
}

void Recounter::visit_record(std::string_view key, const Record& record) {
  const auto* removed = std::get_if<RemovedInode>(&record);
  const Inode* inode = removed != nullptr ? &removed->inode : std::get_if<Inode>(&record);
  if (inode != nullptr && inode->charges.recount.is_pending())
    start_walk({inode->attributes.inode_number, std::string(key)});

  const auto* stored = std::get_if<SessionRecord>(&record);
  if (stored == nullptr || key != get_old_quota_registry_key() || walks_.contains(0)) return;
  Walk& walk = walks_[0];
  for (InodeAddress& root : decode<OldQuotaRegistry>(stored->payload))
    walk.steps.emplace_back(AdoptOldQuota{std::move(root)});
  walk.last_step = AdoptOldQuota{{0, std::string(key)}};
}

Nanoseconds Recounter::finish_turn(Nanoseconds now_ns) {
  Nanoseconds deadline_ns = kNoDeadline;
  for (auto entry = walks_.begin(); entry != walks_.end();) {
    Walk& walk = entry->second;
    if (walk.steps.empty() && walk.outstanding_count == 0) {
      // No Recount has the version 0, so this step returns the current one.
      if (!walk.last_step && std::exchange(walk.needs_version, false))
        walk.last_step = FinishRecount{walk.directory};
      if (!walk.last_step) {
        entry = walks_.erase(entry);
        continue;
      }
      walk.steps.push_back(*std::exchange(walk.last_step, std::nullopt));
    }
    if (now_ns < walk.resume_ns) deadline_ns = std::min(deadline_ns, walk.resume_ns);
    while (now_ns >= walk.resume_ns && !walk.steps.empty() &&
           (outstanding_count_ < kMaxOutstandingCount || walk.outstanding_count == 0)) {
      submit_step(walk, std::move(walk.steps.back()));
      walk.steps.pop_back();
    }
    ++entry;
  }
  return deadline_ns;
}

void Recounter::submit_step(Walk& walk, MountCall step) {
  ++walk.outstanding_count;
  ++outstanding_count_;
  const std::string key = get_step_key(step);
  Request request = make_mount_request({}, step);
  client_.submit_request(key, std::move(request),
                         [this, &walk, step = std::move(step)](const Response& response) {
                           --walk.outstanding_count;
                           --outstanding_count_;
                           handle_response(walk, step, response);
                         });
}

void Recounter::handle_response(Walk& walk, const MountCall& step, const Response& response) {
  // The directory is gone, or its ancestors are too large for any operation.
  if (response.error == ESTALE || response.error == ENAMETOOLONG) return;
  if (response.error != 0) {
    mark_trace_point("quota.repeated_recount_step");
    walk.steps.push_back(step);
    walk.resume_ns = clock_.get_monotonic_ns() + kRetryDelayNs;
  } else if (std::holds_alternative<FinishRecount>(step)) {
    const auto version = decode<Nanoseconds>(response.value);
    if (version == 0) return;
    walk.steps.emplace_back(RecountEntries{walk.directory});
    walk.last_step = FinishRecount{walk.directory, version};
  } else if (const auto* call = std::get_if<RecountEntries>(&step)) {
    auto page = decode<RecountPage>(response.value);
    for (KeyRange& range : page.remaining_ranges)
      walk.steps.emplace_back(RecountEntries{call->directory, std::move(range)});
    for (InodeAddress& directory : page.subdirectories)
      walk.steps.emplace_back(RecountEntries{std::move(directory)});
    for (RecountName& name : page.wrong_names) walk.steps.emplace_back(std::move(name));
  } else if (const auto* name = std::get_if<RecountName>(&step)) {
    if (name->subdirectory.inode_number != 0)
      walk.steps.emplace_back(RecountEntries{name->subdirectory});
  } else if (const auto& adoption = std::get<AdoptOldQuota>(step);
             adoption.root.inode_number != 0) {
    wait_for_ledger(walk, adoption);
  }
}

// The answer to GetQuota proves that the ledger has the root, so a listing needs no registry.
void Recounter::wait_for_ledger(Walk& walk, const AdoptOldQuota& step) {
  ++walk.outstanding_count;
  ++outstanding_count_;
  client_.submit_request(
      step.root.key,
      make_quota_query({encode_handle(step.root), {}}, GetQuota{.polls_shards = false}),
      [this, &walk, step](const Response& response) {
        --walk.outstanding_count;
        --outstanding_count_;
        if (response.error != 0 && response.error != ENODATA) handle_response(walk, step, response);
      });
}

}  // namespace canopy
