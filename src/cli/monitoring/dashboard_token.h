// The dashboard's credential.
#pragma once

#include <filesystem>
#include <string>

namespace canopy {

inline constexpr const char* kDashboardTokenFile = "keys/dashboard.token";

void generate_dashboard_token(const std::filesystem::path& file);
// Throws ConfigurationError.
std::string load_dashboard_token(const std::filesystem::path& file);

}  // namespace canopy
