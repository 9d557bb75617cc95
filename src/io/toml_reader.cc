#include "io/toml_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ostream.h>

#include <algorithm>
#include <set>

#include "io/address.h"
#include "io/configuration.h"
#include "io/files.h"

namespace canopy {
namespace {

toml::table parse_file(const std::filesystem::path& file) {
  try {
    return toml::parse(read_small_file(file));
  } catch (const toml::parse_error& error) {
    throw ConfigurationError(fmt::format("{}:{}: invalid TOML: {}", file.string(),
                                         error.source().begin.line, error.description()));
  } catch (const std::system_error& error) {
    throw ConfigurationError(error.what());
  }
}

}  // namespace

TomlReader::TomlReader(std::filesystem::path file, Keys known_keys)
    : file_(std::move(file)), table_(std::make_shared<toml::table>(parse_file(file_))) {
  check_keys(known_keys);
}

TomlReader TomlReader::read_table(std::string_view key, Keys known_keys) const {
  TomlReader reader = *this;
  reader.table_ = {table_, get_node(key, toml::node_type::table).as_table()};
  reader.key_prefix_ += fmt::format("{}.", key);
  reader.check_keys(known_keys);
  return reader;
}

bool TomlReader::read_boolean(std::string_view key) const {
  return get_node(key, toml::node_type::boolean).ref<bool>();
}

uint32_t TomlReader::read_integer(std::string_view key, uint32_t minimum, uint32_t maximum) const {
  const int64_t value = get_node(key, toml::node_type::integer).ref<int64_t>();
  if (value < minimum || value > maximum) {
    reject_value(key, fmt::format("expected {} to {}, found {}", minimum, maximum, value));
  }
  return static_cast<uint32_t>(value);
}

std::string TomlReader::read_string(std::string_view key) const {
  const std::string& value = get_node(key, toml::node_type::string).ref<std::string>();
  if (value.empty() || std::any_of(value.begin(), value.end(), absl::ascii_iscntrl)) {
    reject_value(key, fmt::format("{:?} is empty or contains a control character", value));
  }
  return value;
}

std::filesystem::path TomlReader::read_path(std::string_view key) const {
  const std::string path = read_string(key);
  if (path.starts_with('~')) reject_value(key, "'~' is not expanded; use an absolute path");
  return std::filesystem::weakly_canonical(file_).parent_path() / path;
}

std::string TomlReader::read_address(std::string_view key) const {
  return convert_address(get_node(key, toml::node_type::string), key);
}

std::vector<std::string> TomlReader::read_addresses(std::string_view key, bool allows_gaps) const {
  std::vector<std::string> addresses;
  std::set<std::string> distinct_addresses;
  for (const toml::node& element : *get_node(key, toml::node_type::array).as_array()) {
    check_type(element, key, toml::node_type::string);
    if (allows_gaps && element.as_string()->get().empty()) {
      addresses.emplace_back();
      continue;
    }
    const std::string& address = addresses.emplace_back(convert_address(element, key));
    if (!distinct_addresses.insert(address).second) {
      throw_error(element, key, fmt::format("duplicate address {:?}", address));
    }
  }
  if (distinct_addresses.empty()) reject_value(key, "expected at least one address");
  return addresses;
}

void TomlReader::reject_value(std::string_view key, std::string_view problem) const {
  throw_error(table_->at(key), key, problem);
}

void TomlReader::check_keys(Keys known_keys) const {
  for (const auto& [key, node] : *table_) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) != known_keys.end()) continue;
    throw_error(node, key.str(),
                fmt::format("unknown key; expected one of {}", fmt::join(known_keys, ", ")));
  }
}

const toml::node& TomlReader::get_node(std::string_view key, toml::node_type type) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) throw_error(*table_, key, "required key is missing");
  check_type(*node, key, type);
  return *node;
}

void TomlReader::check_type(const toml::node& node, std::string_view key,
                            toml::node_type type) const {
  if (node.type() == type) return;
  throw_error(
      node, key,
      fmt::format("expected {}, found {}", fmt::streamed(type), fmt::streamed(node.type())));
}

std::string TomlReader::convert_address(const toml::node& node, std::string_view key) const {
  const std::string& address = node.ref<std::string>();
  try {
    if (parse_address(address).port == 0) throw_error(node, key, "the port must not be 0");
  } catch (const std::invalid_argument& error) {
    throw_error(node, key, error.what());
  }
  return address;
}

void TomlReader::throw_error(const toml::node& node, std::string_view key,
                             std::string_view problem) const {
  throw ConfigurationError(fmt::format("{}:{}: {:?}: {}", file_.string(), node.source().begin.line,
                                       key_prefix_ + std::string(key), problem));
}

}  // namespace canopy
