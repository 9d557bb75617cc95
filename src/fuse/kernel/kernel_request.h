// One FUSE request, while a handler serves it.
#pragma once

#include <fuse_lowlevel.h>

#include "fuse/acl_cache.h"
#include "fuse/cache_ages.h"
#include "fuse/kernel/description_table.h"
#include "fuse/kernel/kernel_features.h"
#include "fuse/kernel/kernel_session.h"
#include "fuse/kernel/mapping_registry.h"
#include "fuse/kernel/open_attempts.h"
#include "fuse/kernel/own_directory.h"
#include "fuse/kernel/path_prefetch.h"
#include "fuse/kernel/path_references.h"
#include "fuse/kernel/request_receiver.h"
#include "fuse/kernel/thread_credentials.h"
#include "fuse/node_table.h"
#include "fuse/request_scheduler.h"
#include "io/system_clock.h"

namespace canopy::fuse {

// The user data of a fuse_session.
struct KernelConnection {
  FileSystem& file_system;
  fuse_session* session = nullptr;
  uint64_t features = 0;  // The enabled KernelFeature bits.
  std::string mount_point;
  std::string settings;  // The value of kSettingsXattr.
  dev_t device = 0;
  bool records_accesses = false;  // As in MountOptions.
  NodeTable nodes{has_left_system_call};
  PathPrefetchTable prefetches;
  SearchTimeouts search_timeouts{has_left_system_call};
  DescriptionTable descriptions;
  RequestReceiver receiver;
  std::shared_ptr<OwnThreads> own_threads = std::make_shared<OwnThreads>();
  AclCache acls;
  CacheAges ages;
  OpenAttempts open_attempts;
  MappingRegistry mappings;
  PathReferences path_references;
  std::atomic<Nanoseconds> next_refusal_log_ns = 0;
  std::atomic<size_t> detached_release_count = 0;  // Of those that continue after their reply.
};

KernelConnection& get_connection(fuse_req_t request);

class KernelRequest : public Caller {
 public:
  KernelRequest(fuse_req_t request, KernelNodeId target);

  bool is_interrupted(bool is_repeatable) override;
  void retain_response(PendingResponse pending) override {
    interrupted_response = std::move(pending);
  }
  // Whether the caller has received any signal, or the mount is ending.
  bool has_signal() const;
  // 0 for a caller outside the mount's PID namespace, and for the kernel's own requests.
  pid_t get_thread() const { return fuse_req_ctx(native)->pid; }
  // Fails with EACCES for thread 0, whose lookups cannot be told apart. Precedes every lookup, open
  // and change; requests on an open file use the credentials of its open instead.
  Status check_caller() const;
  // Whether the caller is a thread of this mount, as in update_parent_dentries.
  bool is_from_mount_process() const;
  // Whether `node` has a writable description on this mount.
  bool is_open_for_writing() const;
  // Reads /proc at most once per request. Fails as read_thread_credentials does.
  Result<const ThreadCredentials*> read_credentials();
  // All supplementary groups of the caller, after root squash. Fails in the same way.
  Result<std::vector<uint32_t>> read_groups();
  // The caller as the user of a write, which decides on set-ID bits: if the node has one, uid 0
  // stands for CAP_FSETID. Not for permission checks: what /proc does not show counts as absent.
  Credentials get_user(bool may_have_set_id_bits = false);
  // Without groups, and with an approval of every inode unless the caller is squashed.
  Credentials make_approved_user() const;
  DescriptionTable& get_descriptions() const { return get_connection(native).descriptions; }
  // check_caller and check_node_access.
  Status check_access(const Attributes& attributes, uint32_t access);

  // A change gets its credentials from authorize_change. For any other request the servers check
  // only root squash, so check_node_access must precede it.
  Result<Response> execute_as_caller(Request request);
  // The same, with the handle of `inode_number` as the base of the request's location.
  Result<Response> execute_at(uint64_t inode_number, Request request);
  // Looks up `name` for the mount's own use.
  Result<KnownInode> fetch_entry(const Handle& directory, const std::string& name);
  // Executes a kSetattr, and stores its result in the InodeTable.
  Status set_attributes(uint64_t inode_number, Request request);
  // Executes a kStat, a kSetattr or a change of an ACL, and stores its result in the InodeTable.
  Result<Attributes> refresh_inode(uint64_t inode_number,
                                   Request request = {.flags = kSkipDirectoryTimes});
  // Must precede fetch_attributes. Fails as update_parent_dentries does, and with EACCES for a user
  // whom the mount does not serve.
  Status begin_getattr(uint64_t inode_number);
  // For a getattr without a description: returns attributes that were current during the caller's
  // system call, which may need no request. The InodeTable then has them, or later ones.
  Result<Attributes> fetch_attributes(uint64_t inode_number);
  // The attributes in the InodeTable, with a regular file's current size.
  Result<struct stat> make_stat(uint64_t inode_number, SizeReply reply = SizeReply::kDiscardable);
  // Replies with the attributes of `node`.
  Status send_attributes(const struct stat& attributes, double timeout_s = 0) const;
  // Adds a reference to `found.inode`, which has `name`.
  Result<fuse_entry_param> make_entry(const EntryName& name, LookupResult found,
                                      SizeReply reply = SizeReply::kDiscardable);
  // The same for an inode that the current request has created or linked.
  Result<fuse_entry_param> make_entry(const EntryName& name, KnownInode inode);
  void remove_references(KernelNodeId referenced, uint64_t count) const;
  // Calls `use` with the PathPrefetch of the caller.
  template <typename Function>
  auto use_prefetch(Function use) const {
    return get_connection(native).prefetches.use_prefetch(get_thread(), use);
  }

  fuse_req_t native;
  KernelNodeId node;                    // The one that the request is addressed to.
  KernelNodeId destination_parent = 0;  // Of a link or a rename.
  FileSystem& file_system;
  NodeTable& nodes;
  SearchTimeouts& search_timeouts;
  PendingResponse interrupted_response;  // Of a mutation that has failed with EINTR.

 private:
  Status add_credentials(Request& request);

  fuse_session* session_;
  Nanoseconds start_ns_ = read_system_clock(CLOCK_MONOTONIC);
  std::optional<ThreadCredentials> credentials_;
};

struct stat convert_attributes(const Attributes& attributes);
// For each fuse_entry_param.
uint32_t get_node_generation();
InodePermissions get_permissions(const struct stat& attributes);

// Adapts a handler to libfuse, and replaces the first argument, a node id, by its inode number. A
// handler either replies and succeeds, or returns an error. `kEndsLookups` must be false for a
// request that can arrive between the two lookups of its thread's rename, such as an asynchronous
// one.
template <auto kHandler, bool kEndsLookups = true, typename... Arguments>
void dispatch_request(fuse_req_t native, fuse_ino_t node, Arguments... arguments) {
  KernelRequest request(native, node);
  if (kEndsLookups) request.nodes.begin_other_request(request.get_thread(), node);
  const Status status = kHandler(request, request.nodes.get_inode_number(node), arguments...);
  if (status.is_ok()) return;
  prepare_reply();
  fuse_reply_err(native, status.error);
}

// Calls one of libfuse's reply functions, which fail only once the connection has ended.
template <typename... Parameters>
Status send_reply(const KernelRequest& request, int (*reply)(fuse_req_t, Parameters...),
                  std::type_identity_t<Parameters>... arguments) {
  prepare_reply();
  reply(request.native, arguments...);
  return {};
}

inline Status send_status(const KernelRequest& request, Status status) {
  return send_reply(request, fuse_reply_err, status.error);
}

}  // namespace canopy::fuse
