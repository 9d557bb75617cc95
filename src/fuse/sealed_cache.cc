#include "fuse/sealed_cache.h"

#include "model/acl.h"
#include "model/key.h"
#include "model/record.h"

namespace canopy::fuse {

struct SealedCache::Hold {
  enum class State : uint8_t {
    kAcquiring,  // A calling thread waits for the first response.
    kPending,    // That wait was interrupted.
    kActive,
    kDropped,  // The kernel's timeouts are running out.
    kReleasing,
    kReleased,
  };

  uint64_t tree = 0;
  SessionId session = 0;
  Handle directory;
  State state = State::kAcquiring;
  uint64_t activation_number = 0;
  PendingResponse pending;  // One request at a time, so that a hold cannot overtake its release.
  Nanoseconds next_poll_ns = 0;
  Nanoseconds last_use_ns = 0;
  KernelTimeouts timeouts;

  Request make_hold_request() const {
    return make_mount_request(directory, HoldSealedTree{tree, session});
  }
};

namespace {

using State = SealedCache::Hold::State;

constexpr int kKernelTimeoutsPerPoll = 2;

// The mark and the handle of the first marked directory that a kStat has returned.
std::pair<uint64_t, const Handle*> find_marked_directory(const Response& response) {
  const auto is_marked = [](const Attributes& attributes) {
    return attributes.sealed_tree != 0 && S_ISDIR(attributes.mode);
  };
  for (const DirectoryEntry& entry : response.entries) {
    if (entry.attributes && is_marked(*entry.attributes))
      return {entry.attributes->sealed_tree, &entry.handle};
  }
  if (is_marked(response.attributes)) return {response.attributes.sealed_tree, &response.handle};
  return {};
}

}  // namespace

SealedCache::SealedCache(MetadataService& metadata, const Session& session, const Clock& clock,
                         SealedCacheSettings settings)
    : metadata_(metadata),
      session_(session),
      clock_(clock),
      settings_(std::move(settings)),
      session_id_(session.get_status().session),
      records_(settings_.max_byte_count) {}

Result<Response> SealedCache::execute_request(Caller& caller, Request request) {
  if (request.operation != Operation::kStat && request.operation != Operation::kReaddir)
    return metadata_.execute_request(caller, std::move(request));
  // A response is valid for the trees that were held before its request was sent.
  const uint64_t activation_count = activation_count_;
  if (has_holds_) {
    const std::lock_guard lock(mutex_);
    uint64_t tree = 0;
    if (std::optional<Response> response = records_.find_response(request, tree);
        response && is_valid()) {
      holds_.at(tree)->last_use_ns = clock_.get_monotonic_ns();
      return std::move(*response);
    }
    records_.extend_listing(request);
  }
  ASSIGN_OR_RETURN(response, metadata_.execute_request(caller, request));
  ASSIGN_OR_RETURN(is_new, hold_new_tree(caller, response));
  if (is_new) return execute_request(caller, std::move(request));
  if (has_holds_) {
    const std::lock_guard lock(mutex_);
    records_.store_response(request, response, [&](uint64_t tree) {
      const auto hold = holds_.find(tree);
      return hold != holds_.end() && hold->second->state == State::kActive &&
             hold->second->activation_number <= activation_count;
    });
  }
  return std::move(response);
}

Result<bool> SealedCache::hold_new_tree(Caller& caller, const Response& response) {
  const auto [tree, directory] = find_marked_directory(response);
  if (tree == 0) return false;
  std::unique_lock lock(mutex_);
  if (holds_.contains(tree) || !is_valid()) return false;
  const auto hold = holds_[tree] = std::make_shared<Hold>();
  has_holds_ = true;
  hold->tree = tree;
  hold->session = session_id_;
  hold->directory = *directory;
  hold->last_use_ns = clock_.get_monotonic_ns();
  Request request = hold->make_hold_request();
  lock.unlock();
  PendingResponse pending = metadata_.start_request(std::move(request));
  Result<Response> result = metadata_.wait_for_response(caller, pending, /*is_repeatable=*/true);
  lock.lock();
  hold->state = State::kPending;
  if (pending.valid()) {
    hold->pending = std::move(pending);
    return Status{EINTR};
  }
  const int error = result.get_status().error;
  apply_hold_response(*hold, error == 0 ? std::move(result.get_value()) : Response{error});
  return hold->state == State::kActive;
}

void SealedCache::apply_hold_response(Hold& hold, const Response& response) {
  if (response.error != 0 || hold.session != session_id_) return drop_tree(hold);
  hold.directory = response.handle;
  hold.next_poll_ns =
      clock_.get_monotonic_ns() + kKernelTimeoutsPerPoll * settings_.kernel_timeout_ns;
  for (const SessionId other : decode<TreeSealStatus>(response.value).holders)
    unchecked_holders_.push_back({hold.directory, {hold.tree, other}});
  if (hold.state != State::kPending) return;
  hold.state = State::kActive;
  hold.activation_number = ++activation_count_;
}

void SealedCache::drop_tree(Hold& hold) {
  hold.state = State::kDropped;
  records_.erase_tree(hold.tree);
}

SealedCache::Hit SealedCache::make_hit(uint64_t tree, const SealedRecords::InodeRecord* record,
                                       uint64_t sequence) {
  Hit hit{holds_.at(tree)};
  hit.hold->last_use_ns = clock_.get_monotonic_ns();
  if (record == nullptr) return hit;
  hit.inode.emplace(record->inode).linked_sequence = sequence;
  hit.validated_node = record->validated_node;
  return hit;
}

std::optional<SealedCache::Hit> SealedCache::find_inode(uint64_t inode_number) {
  if (!has_holds_) return std::nullopt;
  const uint64_t sequence = session_.get_status().sequence;
  const std::lock_guard lock(mutex_);
  const SealedRecords::InodeRecord* record = records_.find_inode(inode_number);
  if (record == nullptr || record->inode.attributes.sealed_tree == 0 || !is_valid())
    return std::nullopt;
  return make_hit(record->tree, record, sequence);
}

bool SealedCache::record_open_file(uint64_t inode_number) {
  const std::optional<Hit> hit = find_inode(inode_number);
  if (!hit) return false;
  std::unique_lock lock(mutex_);
  const bool is_due = records_.count_open_scan(inode_number) == 2;
  lock.unlock();
  const std::optional<InodeAddress> address = decode_handle(hit->inode->handle);
  if (is_due && address && split_record_key(address->key).kind == KeyKind::kEntry)
    metadata_.start_request({Operation::kRetainHandle, {hit->inode->handle, {}}});
  return true;
}

std::optional<SealedCache::Hit> SealedCache::find_name(uint64_t directory, const std::string& name,
                                                       const Credentials& user) {
  if (!has_holds_) return std::nullopt;
  const uint64_t sequence = session_.get_status().sequence;
  const std::lock_guard lock(mutex_);
  const auto record = records_.find_name(directory, name, user);
  if (!record || !is_valid()) return std::nullopt;
  Hit hit = make_hit(record->tree, record->child, sequence);
  hit.has_directory_acl = get_acl_digest(record->directory->inode.attributes) != 0;
  hit.directory_mode = record->directory->inode.attributes.mode;
  return hit;
}

void SealedCache::send_with_timeout(const Hit& hit, pid_t thread,
                                    absl::FunctionRef<void(double)> reply) {
  std::unique_lock lock(mutex_);
  const bool has_timeout = thread != 0 && hit.hold->state == State::kActive && is_valid();
  if (has_timeout) hit.hold->timeouts.begin_reply();
  lock.unlock();
  reply(has_timeout ? static_cast<double>(settings_.kernel_timeout_ns) / kSecond : 0);
  if (has_timeout) hit.hold->timeouts.end_reply(thread);
}

void SealedCache::set_validated_node(const Hit& hit, uint64_t node) {
  const std::lock_guard lock(mutex_);
  if (hit.inode && hit.hold->state == State::kActive)
    records_.set_validated_node(hit.inode->attributes.inode_number, node);
}

std::vector<std::shared_ptr<SealedCache::Hold>> SealedCache::adopt_session(SessionId session) {
  const std::lock_guard lock(mutex_);
  session_id_ = session;
  std::vector<std::shared_ptr<Hold>> holds;
  for (const auto& [tree, hold] : holds_) {
    if (hold->state == State::kActive && hold->session != session) drop_tree(*hold);
    holds.push_back(hold);
  }
  return holds;
}

void SealedCache::update_holds() {
  for (const auto& hold : adopt_session(session_.get_status().session)) {
    std::unique_lock lock(mutex_);
    const bool was_dropped = hold->state == State::kDropped;  // Then no reply has begun since.
    lock.unlock();
    const bool have_expired =
        hold->timeouts.have_expired(clock_, settings_.kernel_timeout_ns, settings_.probe_thread);
    lock.lock();
    std::optional<Request> request = advance_hold(*hold, was_dropped && have_expired);
    if (hold->state == State::kReleased) holds_.erase(hold->tree);
    has_holds_ = !holds_.empty();
    lock.unlock();
    if (request) hold->pending = metadata_.start_request(std::move(*request));
  }
}

std::optional<Request> SealedCache::advance_hold(Hold& hold, bool may_release) {
  if (hold.pending.valid()) {
    if (hold.pending.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return std::nullopt;
    const Response response = hold.pending.get();
    if (hold.state == State::kReleasing) {
      hold.state = response.error == kOutcomeUnknown ? State::kDropped : State::kReleased;
    } else {
      apply_hold_response(hold, response);
    }
  }
  if (hold.state == State::kDropped && may_release) {
    hold.state = State::kReleasing;
    return make_mount_request(hold.directory, ReleaseSealedTree{hold.tree, hold.session});
  }
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (hold.state != State::kActive || now_ns < hold.next_poll_ns) return std::nullopt;
  if (now_ns - hold.last_use_ns < settings_.idle_timeout_ns) return hold.make_hold_request();
  drop_tree(hold);
  return std::nullopt;
}

Status SealedCache::release_ended_holders(Caller& caller) {
  std::unique_lock lock(mutex_);
  const auto holders = std::exchange(unchecked_holders_, {});
  lock.unlock();
  for (const auto& [directory, release] : holders) {
    ASSIGN_OR_RETURN(has_ended, metadata_.has_session_ended(caller, release.session));
    if (has_ended) std::ignore = metadata_.execute_call(caller, directory, release);
  }
  return {};
}

bool SealedCache::drop_all_trees() {
  bool have_expired = true;
  for (const auto& hold : adopt_session(0))
    have_expired &=
        hold->timeouts.have_expired(clock_, settings_.kernel_timeout_ns, settings_.probe_thread);
  return have_expired;
}

}  // namespace canopy::fuse
