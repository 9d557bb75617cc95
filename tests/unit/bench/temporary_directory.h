#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/check.h"

namespace canopy {

// A fixture whose tests each have an empty directory.
class TemporaryDirectoryTest : public testing::Test {
 protected:
  TemporaryDirectoryTest() {
    std::string name = std::filesystem::temp_directory_path() / "canopy-bench-XXXXXX";
    CHECK_INVARIANT(mkdtemp(name.data()) != nullptr, "errno={}", errno);
    directory_ = name;
  }
  ~TemporaryDirectoryTest() override { std::filesystem::remove_all(directory_); }

  const std::filesystem::path& get_directory() const { return directory_; }

  std::filesystem::path write_file(const std::string& name, std::string_view content) const {
    std::ofstream(directory_ / name) << content;
    return directory_ / name;
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace canopy
