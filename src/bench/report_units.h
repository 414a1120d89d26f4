#pragma once

#include "base/units.h"

namespace capfs {

// Truncates to whole microseconds, so that a JSON report has at most three decimal places.
inline double convert_to_ms(Duration duration) {
  return static_cast<double>(duration / 1us) / 1000;
}

}  // namespace capfs
