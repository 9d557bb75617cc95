// A prototype of short leases on unsealed inodes, for measurement only; see journal/sealed-trees.md.
//
// $CANOPY_LEASE_MS is the kernel's timeout for names, absent names and attributes. With
// $CANOPY_LEASE_TABLE, a mutation returns only after the leases of other mounts have expired. That
// shared file replaces the servers' lease table, so grants cost nothing.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <thread>

namespace canopy::fuse {

class LeasePrototype {
 public:
  LeasePrototype() {
    if (const char* text = std::getenv("CANOPY_LEASE_MS"))
      duration_ = std::chrono::milliseconds(std::atoi(text));
    const char* path = std::getenv("CANOPY_LEASE_TABLE");
    const int file = path == nullptr ? -1 : open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(file, sizeof(Table)) != 0) return;
    table_ = static_cast<Table*>(
        mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    mount_index_ = table_->mount_count++;
  }

  bool is_enabled() const { return duration_.count() > 0; }

  // Returns the kernel's timeout in seconds. The lease of a directory covers its names.
  double grant_lease(uint64_t inode_number) {
    if (table_ != nullptr) get_expiries(inode_number).at(mount_index_) = Clock::now() + duration_;
    return std::chrono::duration<double>(duration_).count();
  }

  void wait_for_other_mounts(std::initializer_list<uint64_t> inode_numbers) {
    if (table_ == nullptr) return;
    Clock::time_point expiry;
    for (const uint64_t inode_number : inode_numbers) {
      for (size_t index = 0; index < table_->mount_count; ++index) {
        if (index != mount_index_)
          expiry = std::max(expiry, get_expiries(inode_number).at(index).load());
      }
    }
    std::this_thread::sleep_until(expiry + kKernelRounding);
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Expiries = std::array<std::atomic<Clock::time_point>, 4>;  // By mount.
  static constexpr std::chrono::milliseconds kKernelRounding{10};

  struct Table {
    std::atomic<size_t> mount_count;
    std::array<Expiries, 1000003> expiries;
  };

  Expiries& get_expiries(uint64_t inode_number) {
    return table_->expiries[inode_number % table_->expiries.size()];
  }

  Clock::duration duration_{};
  Table* table_ = nullptr;
  size_t mount_index_ = 0;
};

inline LeasePrototype& get_leases() {
  static LeasePrototype leases;
  return leases;
}

}  // namespace canopy::fuse
