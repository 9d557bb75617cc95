// The notifications and system calls that change the kernel's inode of one node.
#pragma once

#include "fuse/kernel/own_directory.h"
#include "fuse/kernel_file.h"
#include "fuse/write_order.h"
#include "io/file_descriptor.h"

namespace canopy::fuse {

struct KernelConnection;

// May outlive its connection; its calls then have no effect. Thread-safe.
class KernelNodeFile : public KernelFile {
 public:
  KernelNodeFile(KernelConnection& connection, KernelNodeId node,
                 std::weak_ptr<WriteOrder> writebacks);
  ~KernelNodeFile() override;

  void invalidate_pages(PageRange range) override;
  bool writes_back_copies() const override;
  void wait_for_writebacks() override;
  void wait_for_queued_requests() override;
  void discard_outstanding_attributes() override;
  bool raise_size(uint64_t size) override;
  std::optional<uint64_t> read_size() override;
  bool refresh_size(const std::function<Result<uint64_t>()>& get_size) override;
  bool write_back_pages() override;
  bool run_under_inode_lock(const std::function<void()>& action) override;
  bool start_task(const std::function<void(Caller&)>& task) override;

 private:
  // These two return false if they do not call their argument, or if that returns false.
  bool use_connection(absl::FunctionRef<bool()> use);
  // Passes an O_PATH descriptor. Overlapping calls share it, but none is kept between them, because
  // it would make an unmount fail.
  bool use_descriptor(OwnCall call, absl::FunctionRef<bool(int)> use);

  KernelConnection& connection_;
  const std::shared_ptr<OwnThreads> threads_;
  const KernelNodeId node_;
  const std::weak_ptr<WriteOrder> writebacks_;
  std::atomic<bool> may_have_dentry_ = false;
  std::mutex mutex_;  // Guards the next member.
  std::weak_ptr<const FileDescriptor> descriptor_;
};

}  // namespace canopy::fuse
