// What a person can do to a mine from its page.
#pragma once

#include <string>

#include "lab/run/control.h"

namespace meshtime::page {

/// Carries out an order given as JSON (docs/formats-lab.md), and says what happened. Throws BadInput.
std::string carry_out(lab::Control& mine, const std::filesystem::path& folder, const std::string& json);

}  // namespace meshtime::page
