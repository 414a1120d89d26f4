#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace capfs {

// The largest recorded duration, of which each halves in `half_life`.
class DecayingPeak {
 public:
  explicit DecayingPeak(Duration half_life) : half_life_(half_life) {}

  void record_sample(Duration sample, TimePoint now) {
    peak_ = std::max(get_peak(now), sample);
    peak_time_ = now;
  }

  Duration get_peak(TimePoint now) const {
    if (peak_ == 0ns) return 0ns;
    const std::chrono::duration<double> age = now - peak_time_;
    return duration_cast<Duration>(peak_ * std::exp2(-age / half_life_));
  }

 private:
  Duration half_life_;
  Duration peak_{};
  TimePoint peak_time_;
};

}  // namespace capfs
