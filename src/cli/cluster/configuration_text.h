// Writes the parts that all generated configuration files have in common.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace canopy {

// Returns the TOML line `key = ["address", ...]`.
std::string format_address_array(std::string_view key, const std::vector<std::string>& addresses);

// Returns a TOML table that names the files of the key `key_name` in `key_directory`.
std::string format_tls_table(std::string_view table, const char* key_directory,
                             std::string_view key_name);

// Creates the parent directory with mode 0700 if it is absent. `file` gets mode 0600.
void write_configuration_file(const std::filesystem::path& file, std::string_view contents);

}  // namespace canopy
