// Lexical operations on paths in the namespace.
#pragma once

#include <string>
#include <string_view>

namespace canopy {

// An absolute path without "." components and repeated or trailing slashes. Keeps "..".
std::string normalize_path(const std::string& path);
void append_component(std::string& path, std::string_view name);
std::string join_path(std::string_view directory, std::string_view name);

}  // namespace canopy
