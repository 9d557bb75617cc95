#include "io/files.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <array>

namespace canopy {

FileDescriptor open_file(const std::filesystem::path& file, int flags) {
  const std::string operation = "cannot open " + file.string();
  return FileDescriptor(check_system_call(open(file.c_str(), flags | O_CLOEXEC, 0600), operation));
}

std::string read_small_file(const std::filesystem::path& file, size_t max_size) {
  const std::string operation = "cannot read " + file.string();
  const FileDescriptor input = open_file(file, O_RDONLY);
  std::string contents;
  std::array<char, 4096> buffer{};
  while (const size_t size =
             check_system_call(read(input.get(), buffer.data(), buffer.size()), operation)) {
    contents.append(buffer.data(), size);
    if (contents.size() > max_size) {
      throw std::system_error(EFBIG, std::generic_category(),
                              fmt::format("{} (limit {} bytes)", operation, max_size));
    }
  }
  return contents;
}

void write_all_bytes(const FileDescriptor& output, std::string_view bytes,
                     const std::filesystem::path& file) {
  const std::string operation = "cannot write " + file.string();
  while (!bytes.empty()) {
    bytes.remove_prefix(
        check_system_call(write(output.get(), bytes.data(), bytes.size()), operation));
  }
}

void commit_temporary_file(const FileDescriptor& output,
                           const std::filesystem::path& temporary_file,
                           const std::filesystem::path& file) {
  const std::string operation = "cannot write " + file.string();
  check_system_call(fsync(output.get()), operation);
  std::filesystem::rename(temporary_file, file);
  const FileDescriptor directory =
      open_file(std::filesystem::absolute(file).parent_path(), O_RDONLY | O_DIRECTORY);
  check_system_call(fsync(directory.get()), operation);
}

void write_private_file(const std::filesystem::path& file, std::string_view contents) {
  const std::string temporary_file = file.string() + ".tmp";
  const FileDescriptor output = open_file(temporary_file, O_WRONLY | O_CREAT | O_TRUNC);
  write_all_bytes(output, contents, file);
  commit_temporary_file(output, temporary_file, file);
}

}  // namespace canopy
