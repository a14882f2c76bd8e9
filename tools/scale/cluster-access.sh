# shellcheck shell=bash
# Sourced with $config_directory set. Exports the URLs and credentials that the clients need.

# Sorted by port first, so that consecutive URLs are on different machines.
WINTRAIL_URL=$(grep -h ^advertise_url "${config_directory:?}"/node-*/config.toml | cut -d '"' -f 2 |
  sort -t : -k 3,3n -k 2,2V | paste -sd ,)
WINTRAIL_TOKEN=$(<"$config_directory/admin.token")
export WINTRAIL_URL WINTRAIL_TOKEN WINTRAIL_CA_FILE=$config_directory/ca.pem
