#include "cli/monitoring/dashboard_token.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include "io/configuration.h"
#include "io/files.h"
#include "io/random.h"

namespace canopy {

void generate_dashboard_token(const std::filesystem::path& file) {
  write_private_file(file,
                     fmt::format("{:016x}{:016x}\n", generate_random_id(), generate_random_id()));
}

std::string load_dashboard_token(const std::filesystem::path& file) try {
  std::string token(
      absl::StripAsciiWhitespace(absl::StripPrefix(read_small_file(file), "\xef\xbb\xbf")));
  if (token.size() < 20 || token.size() > 256 || !absl::c_all_of(token, absl::ascii_isalnum)) {
    throw ConfigurationError(file.string() + ": expected a token of 20 to 256 letters and digits");
  }
  return token;
} catch (const std::system_error& error) {
  throw ConfigurationError(error.what());
}

}  // namespace canopy
