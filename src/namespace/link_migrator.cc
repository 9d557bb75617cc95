#include "namespace/link_migrator.h"

namespace canopy {
namespace {

constexpr Nanoseconds kStartIntervalNs = 200 * kMillisecond;  // If runs keep failing.
constexpr Nanoseconds kStoreIntervalNs = 200 * kMillisecond;

}  // namespace

std::optional<LinkMigrationProgress> find_link_migration(const StateStore& state) {
  const auto value = state.find_value(Table::kInode, get_root_inode_key());
  if (!value) return std::nullopt;
  const Record record = decode_record(*value);
  const auto* root = std::get_if<Inode>(&record);
  if (root == nullptr || root->links.is_migration_finished) return std::nullopt;
  return decode_payload_record<LinkMigrationProgress>(
      state.find_value(Table::kInode, make_link_migration_key()).value_or(""));
}

// The root can arrive in any turn, with a handoff or a restore.
Nanoseconds LinkMigrator::finish_turn(Nanoseconds now_ns, bool is_restore_running) {
  if (is_restore_running) {
    is_running_ = is_finished_ = false;
    return kNoDeadline;
  }
  if (is_finished_ || is_running_ || !ownership_.owns_key(get_root_inode_key())) return kNoDeadline;
  if (now_ns < next_start_ns_) return next_start_ns_;
  is_finished_ = !find_link_migration(context_.get_state());
  if (is_finished_) return kNoDeadline;
  next_start_ns_ = now_ns + kStartIntervalNs;
  is_running_ = true;
  ++run_count_;
  progress_ = {};
  store_progress();
  return kNoDeadline;
}

void LinkMigrator::store_progress() {
  next_store_ns_ = context_.clock.get_monotonic_ns() + kStoreIntervalNs;
  submit_call(
      get_root_inode_key(), AdvanceLinkMigration{progress_}, [this](const Response& response) {
        progress_ = decode<LinkMigrationProgress>(response.value);
        // If the root has moved, its new owner continues.
        is_running_ = progress_.cursor != kKeySpaceEnd && ownership_.owns_key(get_root_inode_key());
        if (is_running_) list_names();
      });
}

void LinkMigrator::list_names() {
  // From any other slot, the call moves to the cursor.
  const std::string& key =
      is_record_key(progress_.cursor) ? progress_.cursor : get_root_inode_key();
  submit_call(key, ListUnrecordedNames{progress_.cursor}, [this](const Response& response) {
    record_links(decode<UnrecordedNames>(response.value));
  });
}

void LinkMigrator::record_links(UnrecordedNames names) {
  progress_.cursor = std::move(names.next_cursor);
  progress_.scanned_count += names.scanned_count;
  pending_count_ = names.keys.size();
  if (pending_count_ == 0) return finish_page();
  for (const std::string& key : names.keys) {
    submit_call(key, RecordLink{key}, [this](const Response& response) {
      if (response.created) ++progress_.recorded_count;
      if (--pending_count_ == 0) finish_page();
    });
  }
}

void LinkMigrator::finish_page() {
  if (progress_.cursor == kKeySpaceEnd || context_.clock.get_monotonic_ns() >= next_store_ns_) {
    store_progress();
  } else {
    list_names();
  }
}

void LinkMigrator::submit_call(std::string_view key, const MountCall& call,
                               ShardClient::Callback callback) {
  client_.submit_request(
      key, make_mount_request({}, call),
      [this, run_count = run_count_, callback = std::move(callback)](const Response& response) {
        if (!is_running_ || run_count != run_count_) return;
        if (response.error == 0) return callback(response);
        is_running_ = false;
      });
}

}  // namespace canopy
