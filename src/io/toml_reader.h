// Strict, typed access to a TOML file.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace canopy {

// One table. Every method throws ConfigurationError, naming the file, the line and the key, for a
// key that is unknown or missing, or a value that is invalid.
class TomlReader {
 public:
  using Keys = std::initializer_list<std::string_view>;

  // Reads the top-level table of `file`.
  TomlReader(std::filesystem::path file, Keys known_keys);

  bool has_key(std::string_view key) const { return table_->contains(key); }

  TomlReader read_table(std::string_view key, Keys known_keys) const;
  bool read_boolean(std::string_view key) const;
  uint32_t read_integer(std::string_view key, uint32_t minimum, uint32_t maximum) const;
  // The string is not empty and has no control character.
  std::string read_string(std::string_view key) const;
  // Resolves a relative path against the file's directory.
  std::filesystem::path read_path(std::string_view key) const;
  std::string read_address(std::string_view key) const;
  // The addresses are distinct, and there is at least one.
  // With `allows_gaps`, some elements may be empty.
  std::vector<std::string> read_addresses(std::string_view key, bool allows_gaps = false) const;

  [[noreturn]] void reject_value(std::string_view key, std::string_view problem) const;

 private:
  void check_keys(Keys known_keys) const;
  const toml::node& get_node(std::string_view key, toml::node_type type) const;
  void check_type(const toml::node& node, std::string_view key, toml::node_type type) const;
  std::string convert_address(const toml::node& node, std::string_view key) const;
  [[noreturn]] void throw_error(const toml::node& node, std::string_view key,
                                std::string_view problem) const;

  std::filesystem::path file_;
  std::shared_ptr<const toml::table> table_;  // Shares ownership of the whole document.
  std::string key_prefix_;                    // For example "etcd.tls.".
};

}  // namespace canopy
