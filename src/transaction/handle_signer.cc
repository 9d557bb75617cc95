#include "transaction/handle_signer.h"

#include "model/mount_messages.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kFetchRetryDelayNs = 10 * kMillisecond;

}  // namespace

HandleSigner::HandleSigner(ShardContext& context, Scheduler& scheduler, ShardClient& client,
                           const HandleSecret& random_secret)
    : context_(context), scheduler_(scheduler), client_(client) {
  if (const auto value = context_.get_state().find_value(Table::kCounters, kHandleSecretKey))
    secret_ = decode<HandleSecret>(*value);
  proposed_secret_ = secret_.exists() ? secret_ : random_secret;
}

void HandleSigner::load_local_secret() {
  const auto value = context_.get_state().find_value(Table::kInode, get_root_inode_key());
  if (!value) return;
  const Record record = decode_record(*value);
  const auto* root = std::get_if<Inode>(&record);
  if (root == nullptr || !root->handle_secret.exists()) return;
  store_secret(root->handle_secret);
  next_fetch_ns_ = kNoDeadline;
}

Nanoseconds HandleSigner::finish_turn(Nanoseconds now_ns, bool is_restore_running) {
  if (is_restore_running) {
    store_secret({});
    ++fetch_count_;
    next_fetch_ns_ = 0;
    return kNoDeadline;
  }
  if (now_ns < next_fetch_ns_) return next_fetch_ns_;
  const auto handle_reply = [this, fetch_count = ++fetch_count_](const Response& response) {
    if (fetch_count != fetch_count_) return;
    if (response.error == 0) return store_secret(decode<HandleSecret>(response.value));
    next_fetch_ns_ = context_.clock.get_monotonic_ns() + kFetchRetryDelayNs;
  };
  client_.submit_request(get_root_inode_key(),
                         make_mount_request({}, AgreeOnHandleSecret{proposed_secret_}),
                         handle_reply);
  return next_fetch_ns_ = kNoDeadline;
}

void HandleSigner::store_secret(const HandleSecret& secret) {
  if (std::exchange(secret_, secret) == secret) return;
  if (!secret.exists()) return context_.store.erase_record(Table::kCounters, kHandleSecretKey);
  mark_trace_point("handles.stored_secret");
  context_.store.put_record(Table::kCounters, kHandleSecretKey, encode(secret));
  scheduler_.notify_reply(secret_wait_);
}

}  // namespace canopy
