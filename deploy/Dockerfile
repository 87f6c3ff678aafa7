# This image has never been built. docs/guides/operations.md says how to use it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 tideline && install --directory --owner tideline /data
COPY --from=build /source/target/release/tideline /source/target/release/tideline-lab /usr/local/bin/
USER 10001
WORKDIR /data
VOLUME /data
ENV TIDELINE_DATA=/data
EXPOSE 7700 7701
HEALTHCHECK --start-period=60s CMD curl -fs http://localhost:7700/readyz || curl -fsk https://localhost:7700/readyz
ENTRYPOINT ["tideline"]
CMD ["serve", "--listen", "0.0.0.0:7700"]
