// Named protocol steps and rare branches. The simulator counts them and crashes processes at them.
#pragma once

#include <functional>
#include <string_view>

namespace canopy {

// Null in production. The observer must not call into protocol code.
inline thread_local const std::function<void(std::string_view)>* trace_point_observer = nullptr;

// `name` is a literal of the form "layer.step".
inline void mark_trace_point(std::string_view name) {
  if (trace_point_observer != nullptr) (*trace_point_observer)(name);
}

}  // namespace canopy
