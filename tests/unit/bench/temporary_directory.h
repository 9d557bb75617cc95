#pragma once

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace canopy {

// A fixture whose tests each have an empty directory.
class TemporaryDirectoryTest : public testing::Test, protected TemporaryDirectory {
 protected:
  const std::filesystem::path& get_directory() const { return get_path(); }
};

}  // namespace canopy
