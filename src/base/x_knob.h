#pragma once
#include <fcntl.h>
#include <unistd.h>
#include <fmt/format.h>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <type_traits>
#include <vector>
using XSetters = std::vector<std::function<void(const std::map<std::string, double>&)>>;
inline XSetters& x_setters() { static auto* s = new XSetters; return *s; }
inline int x_trace_on = 0;
inline void x_poll() {
  static const char* path = std::getenv("KNOBS");
  if (!path) return;
  static auto next = std::chrono::steady_clock::time_point();
  if (std::chrono::steady_clock::now() < next) return;
  next = std::chrono::steady_clock::now() + std::chrono::milliseconds(300);
  std::map<std::string, double> values;
  std::ifstream file(path);
  std::string name; double value;
  while (file >> name >> value) values[name] = value;
  x_trace_on = values.contains("TRACE");
  for (auto& setter : x_setters()) setter(values);
}
template <typename T> T x_convert(double number) {
  if constexpr (std::is_arithmetic_v<T>) return static_cast<T>(number);
  else return std::chrono::duration_cast<T>(std::chrono::duration<double, std::milli>(number));
}
template <typename T> T x_knob(T* target, const char* name, std::type_identity_t<T> value) {
  if (const char* text = std::getenv(name)) value = x_convert<T>(std::atof(text));
  x_setters().push_back([=](const auto& values) { auto e = values.find(name); *target = e == values.end() ? value : x_convert<T>(e->second); });
  return value;
}
#define X_KNOB(T, name, value) T name = x_knob<T>(&name, #name, value)
template <typename... A> void x_trace(fmt::format_string<A...> format, A&&... arguments) {
  if (!x_trace_on) return;
  static int descriptor = open("swarm.trace", O_WRONLY | O_APPEND | O_CREAT, 0644);
  const std::string line = fmt::format("{:.1f} {} {}\n", std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch()).count(), getpid(), fmt::format(format, std::forward<A>(arguments)...));
  (void)!write(descriptor, line.data(), line.size());
}
