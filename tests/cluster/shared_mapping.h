#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "io/files.h"

namespace canopy {

// Maps the first `size` bytes of a file.
class SharedMapping {
 public:
  explicit SharedMapping(const std::filesystem::path& path, size_t size = 8)
      : file_(open_file(path, O_RDWR)),
        size_(size),
        address_(static_cast<char*>(
            mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0))) {
    check_system_call(address_ == MAP_FAILED ? -1 : 0, "mmap");
  }
  ~SharedMapping() { munmap(address_, size_); }

  void* get_address() const { return address_; }
  int get_descriptor() const { return file_.get(); }
  char load_byte(size_t offset = 0) const { return std::atomic_ref(address_[offset]); }
  void store_byte(char byte, size_t offset = 0) const {
    std::atomic_ref(address_[offset]).store(byte);
  }
  void close_file() { file_ = {}; }

 private:
  FileDescriptor file_;
  size_t size_;
  char* address_;
};

}  // namespace canopy
