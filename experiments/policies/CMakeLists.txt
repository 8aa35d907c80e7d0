# The measurements in journal/intents.md and journal/active-model.md. run.py builds the program.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(simulate_storm EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(simulate_storm PRIVATE firmdb_bench_simulation CLI11::CLI11
                                             nlohmann_json::nlohmann_json)
